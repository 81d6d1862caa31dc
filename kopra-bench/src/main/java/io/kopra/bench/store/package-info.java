/** The costs of one replica's store at 100 times memory, measured on an aged scale model. */
package io.kopra.bench.store;
