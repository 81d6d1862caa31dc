/** Checks histories against the guarantees. It shares no code with the server, and compares no two recorders' clocks. */
package io.kopra.testkit.history.check;
