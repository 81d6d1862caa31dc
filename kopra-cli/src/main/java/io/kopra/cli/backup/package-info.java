/** Online backup and restore, as a client of the cluster (docs/backup.md, journal/backup.md). */
package io.kopra.cli.backup;
