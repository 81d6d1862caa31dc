/** The format of backups: manifests, indexes and packs of compressed chunks. */
package io.kopra.backup.repository;
