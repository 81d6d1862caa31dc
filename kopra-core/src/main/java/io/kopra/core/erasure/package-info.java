/** Waits until every voter has applied and trimmed all earlier deletions, so that a rewrite of its files erases them. */
package io.kopra.core.erasure;
