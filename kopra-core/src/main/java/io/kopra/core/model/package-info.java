/** The values of the protocol and the functions on them. It depends on no other package of the core. */
package io.kopra.core.model;
