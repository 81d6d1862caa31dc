/** The node process of {@code kopra bench-store}, with counted and delayed I/O. */
package io.kopra.cli.scalemodel;
