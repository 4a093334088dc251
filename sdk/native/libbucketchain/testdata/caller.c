/* Usage: caller GENESIS_HASH_FILE GENESIS_BASE64_FILE RECEIPT_FILE. Prints the status and the output of each call. */
#include <stdio.h>

#include "../bucketchain.h"

static uint8_t key[32], genesis[1 << 16], receipt[1 << 16];

static size_t read_file(const char *path, uint8_t *data, size_t capacity) {
  FILE *file = fopen(path, "rb");
  size_t size = fread(data, 1, capacity, file);
  fclose(file);
  return size;
}

/* Prints a result in hexadecimal, or the code of an error. */
static void print_output(int status, bucketchain_buffer *output) {
  printf("%d ", status);
  for (size_t index = 0; index < output->size && (status == 0 || output->data[index] != ':'); index++) {
    printf(status == 0 ? "%02x" : "%c", output->data[index]);
  }
  printf("\n");
  bucketchain_free_buffer(output);
  bucketchain_free_buffer(output);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 4) return 2;
  bucketchain_buffer output;
  read_file(arguments[1], key, sizeof key);
  size_t genesis_size = read_file(arguments[2], genesis, sizeof genesis), size = read_file(arguments[3], receipt, sizeof receipt);
  printf("%d\n", bucketchain_open_chain(key, genesis, genesis_size, NULL));
  print_output(bucketchain_verify_receipt(key, receipt, size, &output), &output);
  print_output(bucketchain_verify_receipt(key, receipt, size - 1, &output), &output);
  print_output(bucketchain_verify_receipt(key, NULL, 0, &output), &output);
  print_output(bucketchain_verify_receipt(key, NULL, size, &output), &output);
  print_output(bucketchain_verify_receipt(NULL, receipt, size, &output), &output);
  print_output(bucketchain_verify_receipt(key, receipt, (size_t)-1, &output), &output);
  receipt[size - 1] ^= 1;
  print_output(bucketchain_verify_receipt(key, receipt, size, &output), &output);
  print_output(bucketchain_close_chain(key, &output), &output);
  print_output(bucketchain_verify_receipt(key, receipt, size, &output), &output);
  return 0;
}
