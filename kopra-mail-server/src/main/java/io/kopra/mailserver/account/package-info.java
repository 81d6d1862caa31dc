/** Reads and changes accounts through the public client, with as few requests as possible. */
package io.kopra.mailserver.account;
