/** The rows of a mail account, which is one group, and the procedure that changes them. Nodes load this package. */
package io.kopra.mailstore;
