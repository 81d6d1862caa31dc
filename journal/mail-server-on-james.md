# Which parts of James the mail server uses

## Problem

A prototype ran James 3.9.0's Netty server on mappers for Kopra. It corrupted large FETCH responses (56 of 60, and 41 of 60 without Kopra) unless the write buffer was 64 MiB.
A client that polled by UID skipped 23 of 868 messages. A server must do neither.

## What James's source shows

These were read, and not reproduced, except where a test is named.

| Place | Behavior | Response |
|---|---|---|
| Netty handler | After backpressure, the event loop and a worker both write one response. This is the probable cause of the corruption | Blocking sockets |
| Frame decoder | Drops bytes that arrive with the end of a literal, and buffers uploads without a bound | `RequestReader` |
| `SelectedMailboxImpl` | Events arrive in any order, and `resetEvents` discards those that arrive during a command | `SelectedFolder` reads changes from the store |
| EXAMINE | STORE, EXPUNGE and CLOSE still write | Refused |
| FETCH | A UID range below the first UID becomes an open range | Sets are resolved first |
| COPYUID | Echoes the command's set, even of sequence numbers | The procedure returns the UIDs |
| `[MODIFIED]` | Has a stray 0; seen in `ImapTest` | Own text |
| SEARCH | With a UID criterion, it loads no headers and no other UIDs. It keeps the folder in memory | `StreamingSearchIndex` |
| Header length | 0 for LF line ends or no body; seen on a running server | Counted again |
| QRESYNC | SELECT sends no changed flags | Disabled |
| SEARCHRES, REPLACE | They would bypass the resolution of sets and the check for EXAMINE | Disabled |

## Options

| Option | Result |
|---|---|
| James's Netty server with a 64 MiB buffer | The prototype: 0 of 60 corrupt, but only below 64 MiB, and that much memory for each slow reader |
| James's parser, processors and encoder on one virtual thread for each connection | Chosen. Six concurrent fetches of 99 MB, and 1,500 IDLE sessions, ran in a heap of 256 MiB. One delivery reached all 1,500 in 0.3 s |
| An IMAP server without James | Not built: MIME, ENVELOPE, BODYSTRUCTURE and LIST are most of the work |

Reactor's schedulers are replaced by the immediate one, so James runs on the connection's thread. That also disables its timed retries, which the client already does.

The server has a class loader of its own, instead of a longer class path, because `kopra demo` passes its class path to the nodes.

## `\Recent`

Resetting the flag makes SELECT a read and a commit: three round trips from another site. IMAP4rev2 has dropped it, so the server never sets it. Three of James's tests are skipped for that.
