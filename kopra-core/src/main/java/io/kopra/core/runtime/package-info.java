/** Small facilities that every part of the protocol uses. */
package io.kopra.core.runtime;
