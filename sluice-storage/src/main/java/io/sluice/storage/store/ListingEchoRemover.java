package io.sluice.storage.store;

import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Removes the request's parameters from a listing before the SDK decodes them. Nothing uses them,
 * and some servers echo them without the encoding of their keys.
 */
final class ListingEchoRemover implements ExecutionInterceptor {
  @Override
  public SdkResponse modifyResponse(
      Context.ModifyResponse context, ExecutionAttributes attributes) {
    return context.response() instanceof ListObjectsV2Response page
        ? page.toBuilder().prefix(null).startAfter(null).delimiter(null).build()
        : context.response();
  }
}
