/** Coordinates backups and restores (docs/backup.md, journal/backup-repository.md). */
package io.kopra.backup;
