/** The leader's handling of writes: their order, their evaluation off the event loop, and their responses. */
package io.kopra.core.write;
