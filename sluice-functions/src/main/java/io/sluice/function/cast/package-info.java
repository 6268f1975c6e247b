/** The conversions between types. */
package io.sluice.function.cast;
