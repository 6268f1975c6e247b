/** One compiled aggregate call, with the collections and ordered-set functions that it may be. */
package io.sluice.execution.aggregate.call;
