/** How a node proves that its disk has lost no vote, and how a node without data becomes a new member. */
package io.kopra.core.membership.startup;
