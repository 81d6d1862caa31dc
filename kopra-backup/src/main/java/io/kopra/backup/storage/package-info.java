/** Named objects in a directory, an S3 bucket or a ZIP file. */
package io.kopra.backup.storage;
