/** Starts the mail server in a class loader of its own, so that no node has its libraries on the class path. */
package io.kopra.mailstore.launch;
