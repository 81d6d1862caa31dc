/** Finds the groups whose timers are due, and has their leaders fire them. {@code transaction.TimerEditor} is the replicated part. */
package io.kopra.core.timer;
