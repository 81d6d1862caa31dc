/** Moves batches of groups between a cluster and a repository, on a node or in the command. */
package io.kopra.backup.task;
