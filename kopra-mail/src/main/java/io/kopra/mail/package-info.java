/**
 * Mail, contacts and calendars as an application of Kopra's public API. Each user is one group, and so is each shared
 * calendar.
 *
 * <p>Read {@link io.kopra.mail.AccountKeys} for the rows, {@link io.kopra.mail.Mailbox} for the transactions, {@link
 * io.kopra.mail.Actions} for their registration as procedures, and {@link io.kopra.mail.MailClient} for the calls.
 */
package io.kopra.mail;
