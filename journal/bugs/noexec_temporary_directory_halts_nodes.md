# noexec_temporary_directory_halts_nodes

**Found by** an independent model testing deployment on hardened hosts.

**How it showed.** With `java.io.tmpdir` on a `noexec` file system, two of three nodes halted with `UnsatisfiedLinkError` as the cluster started.

**Cause.** zstd-jni copies its native library to the temporary directory at its first use, which is the first log stream. Netty's and RocksDB's libraries had
been moved out of that directory; this one was added later, and CI checked only Netty's.

**Fix.** The distribution has the library in `lib/linux/amd64/`, and the launcher puts that on `LD_LIBRARY_PATH`. The library's loader tries
`System.loadLibrary` before it copies anything (read in its bytecode), so neither `ZstdNativePath` nor the versioned file name is needed. The variable also reaches
every JVM that the command starts, and covers `Frames` in the backup command. A node loads the library before it opens its directory, so a host that
cannot load it gets one error line at the start, and no halt in the middle of a catch-up.

**Other places.** Netty's two libraries are on the same path, and RocksDB's is in the data directory; all three load during the start. LZ4 is pure Java.
A missing or full temporary directory no longer matters to any of them.

**Cost.** 0.9 MB in the distribution.

**Test.** `.ci/run` runs the released archive's demo with `-DZstdTempFolder=/dev/null`, where no node starts without the shipped library. A real `noexec` mount needs
root, so that was run by hand.
