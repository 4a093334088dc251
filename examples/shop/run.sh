#!/usr/bin/env bash
# One day of a shop, in the current directory. It needs curl and jq, bucketchain and shop in PATH, and a running devnet:
#   bucketchain devnet --dir devnet --unit INR --unit-decimals 2 --min-fee 5
set -euo pipefail
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
export BUCKETCHAIN_PASSPHRASE=example
chain_id=$(bucketchain genesis verify --genesis devnet/genesis.json --json | jq -r .chain_id)
run_wallet() { bucketchain wallet "$@" --dir devnet; }
wait_for_output() { until [[ -s $1 ]]; do kill -0 $! && sleep 0.1 || return; done; }
get_order() { curl -fsS "$shop_url/orders/$1"; }
start_shop() {
  rm -f shop.url
  shop -genesis-hash "$chain_id" -endpoints "$(jq -r '[.nodes[].api_url] | join(",")' devnet/devnet.json)" \
    -address "$(cat shop.txt)" -secret-file secret.txt -listen "$1" >shop.url &
  shop_pid=$!
  wait_for_output shop.url
  shop_url=$(cat shop.url)
}

echo '1. The shop and a new user make their keys. The company deposits 10.00 INR for the user.'
bucketchain wallet new --key shop-key.json --json | jq -r .address >shop.txt
bucketchain wallet new --key user-key.json --json | jq -r .address >users.txt
run_wallet send --test-account 0 --to "$(cat users.txt)" --amount 1000 --id "deposit/$(cat users.txt)"

echo '2. The company sponsors its users, and the shop follows its address.'
bucketchain sponsor --dir devnet --state-dir sponsor-state --test-account 9 --accounts users.txt --account-limit 100 --total-limit 100000 --listen 127.0.0.1:0 --json >sponsor.json &
wait_for_output sponsor.json
echo "whsec_$(head -c 32 /dev/urandom | base64)" >secret.txt
start_shop 127.0.0.1:0
bucketchain notify --dir devnet --state-dir notify-state --after 0 --addresses shop.txt --webhook "$shop_url/webhook" --secret-file secret.txt &

echo '3. The user pays a request with the whole balance, while the shop has crashed. A friend pays it too.'
uri=$(curl -fsS -X PUT "$shop_url/orders/order-1?amount=1000" | jq -r .uri)
kill -KILL "$shop_pid" && wait "$shop_pid" || true
transfer_id=$(run_wallet send --key user-key.json --request "$uri" --sponsor-url "$(jq -r .url sponsor.json)" --json | jq -r .id)
run_wallet send --test-account 2 --request "$uri"

echo '4. The shop restarts, and the webhook marks the order as paid.'
start_shop "${shop_url#http://}"
until get_order order-1 | jq -e .paid_by; do sleep 0.2; done
get_order order-1 | jq -e --arg id "$transfer_id" '.paid_by == $id'

echo "5. The day's reconciliation finds the second payment, which the shop's key refunds."
curl -fsS "$shop_url/reconciliation" | jq -r '.refund_uris[]' | while read -r uri; do run_wallet refund "$uri" --own-uri --key shop-key.json; done
curl -fsS "$shop_url/reconciliation" | tee reconciliation.json
