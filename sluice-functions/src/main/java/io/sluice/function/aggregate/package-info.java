/** The signatures and state types of aggregate and window functions. */
package io.sluice.function.aggregate;
