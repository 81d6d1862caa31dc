/** Support for tests that are expected to fail. */
package io.kopra.junit;
