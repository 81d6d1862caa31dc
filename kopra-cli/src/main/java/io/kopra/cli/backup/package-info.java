/** Opens backup files, and reads those of format 1, whose records are stored rows. */
package io.kopra.cli.backup;
