# segment_summary_exhausts_heap

**Found by** an independent model testing the store with keys at the limit.

**How it showed.** A group had 40,000 compressible keys of 4,000 bytes. One transaction of 340 KB touched every leaf, and the next checkpoint ended both full replicas with
`OutOfMemoryError`, again after each restart.

**Cause.** A page file's summary lists each page's first key uncompressed, on the heap, while the file ended only at 64 MiB of compressed pages. Such a page takes 100 bytes
and its entry 4 KiB.

**Fix.**
- A file also ends when its summary has 4 MiB. A checkpoint has three open files, so summaries take at most about 32 MiB of heap, with their copies. Nothing on disk was
  wrong, so a node in the crash loop just starts.
- Such a file may have only 100 KB of pages. Cleaning merges small files once there are 32, and would have rewritten these in every checkpoint for good. A file now counts as
  small only if its summary is small too; that size is read from the record's header.
- A finished file may be closed before its checkpoint ends, since one checkpoint can now write thousands.
- For the large summaries that 0.2.0 has written, cleaning decompresses outside the heap, and stops collecting keys at the size of a memtable. It then
  reads all inner pages of the remaining groups to find their live pages.

**Rejected.**
- Prefixes or shortest separators in the summary. Neither is short for keys that differ at the end, and both change the format.
- Storing a full summary uncompressed, so that the file's size shows it. Garbage is counted in page bytes, so the disk could have held 40 times the allowed garbage.
- A field in the `segments` table. Release 0.2.0 takes another size of that value for damage.

**Other places.** Point and range deletes use the same writer. The other heap that a fold needs is 8 bytes for each cached page that it frees, and the addresses of the victims' live pages.

**Checked on real processes.** The cluster that 0.2.0 had left in its crash loop started with the same heap, completed `erase-deleted`, and had all 60,000 rows.

**Cost.** More files for long compressible keys: about 500 for 2 GB. Cleaning a file of 0.2.0 takes native memory of its summary's size while it collects the keys.

**Test.** `SegmentSummaryTest` asserts the size of each summary, that a later checkpoint leaves the files alone, and the memory and result of erasing a file with a large summary.
