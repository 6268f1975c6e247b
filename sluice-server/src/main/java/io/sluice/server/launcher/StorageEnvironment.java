package io.sluice.server.launcher;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The environment variables through which a node reaches S3 or an Iceberg catalog. */
final class StorageEnvironment {
  private static final String REGION_VARIABLE = "AWS_REGION";
  private static final String REGION_FLAG = "--s3-region=";
  private static final Pattern REMOTE_STORAGE_FLAG =
      Pattern.compile("--(data|shared-config)=(?!file:).*://.*|--schemas=.*(?<!file)://.*|--s3-.*");
  private static final Pattern VARIABLE_NAME =
      Pattern.compile(
          "AWS_(ACCESS_KEY_ID|SECRET_ACCESS_KEY|SESSION_TOKEN|(DEFAULT_)?REGION|PROFILE|CONFIG_FILE"
              + "|SHARED_CREDENTIALS_FILE|WEB_IDENTITY_TOKEN_FILE|ROLE_ARN|CONTAINER_.+"
              + "|ENDPOINT_URL(_S3|_STS)?)|ICEBERG_(TOKEN|CREDENTIAL)");

  private StorageEnvironment() {}

  /** Returns the names of the variables of {@code environment} that are not empty. */
  static List<String> listDefinedNames(Map<String, String> environment) {
    return environment.entrySet().stream()
        .filter(variable -> !variable.getValue().isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns those of {@code definedNames} on which a node with {@code arguments} may depend. */
  static List<String> selectRequiredNames(List<String> definedNames, List<String> arguments) {
    if (!usesRemoteStorage(arguments)) {
      return List.of();
    }
    return definedNames.stream()
        .filter(VARIABLE_NAME.asMatchPredicate())
        .filter(name -> !(name.equals(REGION_VARIABLE) && hasRegionFlag(arguments)))
        .sorted()
        .toList();
  }

  /** Returns {@code arguments} with the default of {@code --s3-region} as an explicit flag. */
  static List<String> addRegionFlag(List<String> arguments, Map<String, String> environment) {
    String region = environment.getOrDefault(REGION_VARIABLE, "");
    return region.isEmpty() || hasRegionFlag(arguments) || !usesRemoteStorage(arguments)
        ? arguments
        : Stream.concat(arguments.stream(), Stream.of(REGION_FLAG + region)).toList();
  }

  private static boolean usesRemoteStorage(List<String> arguments) {
    return arguments.stream().anyMatch(REMOTE_STORAGE_FLAG.asMatchPredicate());
  }

  private static boolean hasRegionFlag(List<String> arguments) {
    return arguments.stream().anyMatch(argument -> argument.startsWith(REGION_FLAG));
  }
}
