/** Apache James's storage interfaces, implemented on the accounts. */
package io.kopra.mailserver.james;
