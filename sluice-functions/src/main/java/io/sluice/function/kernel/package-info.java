/** What all families of functions share: overloads and their types, kernels, and row access. */
package io.sluice.function.kernel;
